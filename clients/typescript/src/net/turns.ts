// A stream that can be resumed anywhere is opened for one turn at a time. That frees its connection for others, and ends one that has fallen silent.

/** A stream keeps its connection for this long after it has brought something, though others wait. */
const leastTurnMs = 100;
/** A node speaks at every height. Only HTTP/2 in Node.js has pings, which would tell a halted chain from a dead connection. */
const silenceMs = 25_000;

export interface Turn {
  /** Says that the turn is over. */
  signal: AbortSignal;
  /** Notes a message. With `isWhole` the stream could resume after it. */
  hear(isWhole: boolean): void;
  end(): void;
}

export class Turns {
  readonly #waiting = new Set<() => void>();
  /** The turns that have had their due. */
  readonly #served = new Set<() => void>();
  #open = 0;

  constructor(private readonly most = Infinity) {}

  /** Waits for a turn, which ends with the signal at the latest. */
  take(signal: AbortSignal): Promise<Turn> {
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const leave = () => (this.#waiting.delete(begin), reject(signal.reason));
      const begin = () => (signal.removeEventListener("abort", leave), resolve(this.#begin(signal)));
      signal.addEventListener("abort", leave);
      this.#waiting.add(begin);
      this.#review();
    });
  }

  #review(): void {
    for (const begin of this.#waiting) {
      if (this.#open >= this.most) return [...this.#served].at(0)?.();
      this.#waiting.delete(begin);
      begin();
    }
  }

  #begin(signal: AbortSignal): Turn {
    const over = new AbortController();
    let [silence, due]: (ReturnType<typeof setTimeout> | undefined)[] = [];
    const end = () => {
      if (over.signal.aborted) return;
      over.abort("its turn is over");
      [silence, due].forEach(clearTimeout);
      signal.removeEventListener("abort", end);
      this.#served.delete(end);
      this.#open--;
      this.#review();
    };
    const hear = (isWhole: boolean) => {
      if (over.signal.aborted) return;
      clearTimeout(silence);
      silence = setTimeout(end, silenceMs);
      if (isWhole) due ??= setTimeout(() => (this.#served.add(end), this.#review()), leastTurnMs);
    };
    this.#open++;
    signal.addEventListener("abort", end);
    hear(false);
    return { signal: over.signal, hear, end };
  }
}
