# Shares: an assured rate for each application, and a short queue beyond it

## The problem

A lane is first in, first out, and its credit is two seconds of a configured `capacity`. A flood on the exchange filled it, and bystanders waited 3 to 7 s.
[Rations](rations.md) fell to one faulty validator, and [the door](door.md) refused too late, behind each stream's inbox.
