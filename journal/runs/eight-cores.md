# 100 validators of eight cores

## The question

On four cores, every collapse began with a machine that was short of CPU. What is still slow when CPU is not short, and what gives way first at 100,000 a second?
One machine cannot tell: it carries four validators at that rate, and their costs are mostly their clients'. A hundred have 100 lanes and 99 connections each.

The smallest cluster that answers it is 100 validators of eight cores and a generator in each of the four regions. They run f65af9c1: `bad-day.json`, and then `peak.json`, with profiles.
