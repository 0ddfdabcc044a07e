// How long receipts take, and so when a transaction is worth sending to a second node.

/** How much later than another a sound node may be. */
const slackMs = 100;
/** Stands for the other bundles, which a bundle waits for too. No application has this name. */
const bundles = "*";

/** What the client expects of one transaction that it has just sent. */
export interface Expectation {
  /** After how long it is late. */
  hedgeMs: number;
  /** Whether all that it may wait for has served transactions that were sent later. If it is merely late, so may the whole network be. */
  isOvertaken(): boolean;
  /** Notes that its receipt has come, from the first node that was asked. */
  settled(): void;
}

export class Pace {
  /** The moving average of the receipts' times, and of their deviation from it, as TCP keeps them. */
  #usual?: { ms: number; deviationMs: number };
  /** By application: when the latest transaction was sent that has settled. */
  readonly #served = new Map<string, number>();

  /** Takes the application of each leg. A transaction is late after `mostMs` in any case, and only then before any has settled. */
  expect(applications: string[], mostMs: number): Expectation {
    const [sent, usual] = [performance.now(), this.#usual];
    const queues = applications.length > 1 ? [...applications, bundles] : applications;
    return {
      hedgeMs: usual ? Math.min(mostMs, usual.ms + Math.max(4 * usual.deviationMs, usual.ms / 2, 2 * slackMs)) : mostMs,
      isOvertaken: () => queues.every((queue) => (this.#served.get(queue) ?? -Infinity) >= sent + slackMs),
      settled: () => {
        for (const queue of queues) this.#served.set(queue, Math.max(sent, this.#served.get(queue) ?? sent));
        this.#note(Math.min(performance.now() - sent, mostMs));
      },
    };
  }

  #note(tookMs: number): void {
    const { ms, deviationMs } = this.#usual ?? { ms: tookMs, deviationMs: tookMs / 2 };
    this.#usual = { ms: ms + (tookMs - ms) / 8, deviationMs: deviationMs + (Math.abs(tookMs - ms) - deviationMs) / 4 };
  }
}
