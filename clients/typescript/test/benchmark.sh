#!/usr/bin/env bash
# Runs benchmark.ts against four validators on this machine: benchmark.sh MEGABLOCK [SECONDS]. Build the client first.
set -euo pipefail
work=$(mktemp -d)
"$1" dev --dir "$work/home" --block-interval 125ms >"$work/log" 2>&1 &
trap 'kill $!; wait; rm -r "$work"' EXIT
until grep -qs 'export MEGABLOCK_HOME' "$work/log"; do kill -0 $! && sleep 0.1; done
for keys in 1 2000; do
	for rate in 3000 8000; do node "$(dirname "$0")/../dist/test/benchmark.js" "$work/home" $keys "${2:-10}" $rate; done
done
