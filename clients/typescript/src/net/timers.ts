/** A timer of any longer delay fires at once. */
const longestMs = 2 ** 31 - 1;

/** Calls a function after any time, even `Infinity`, unless the one that it returns is called first. */
export function after(ms: number, then: () => void): () => void {
  let timer: ReturnType<typeof setTimeout>;
  const wait = (left: number) => (timer = left > longestMs ? setTimeout(() => wait(left - longestMs), longestMs) : setTimeout(then, left));
  wait(ms);
  return () => clearTimeout(timer);
}

/** Resolves with true after some time, or with false at the signal. */
export const sleep = (ms: number, signal?: AbortSignal): Promise<boolean> => new Promise((resolve) => {
  const wake = () => {
    cancel();
    signal?.removeEventListener("abort", wake);
    resolve(!signal?.aborted);
  };
  const cancel = after(signal?.aborted ? 0 : ms, wake);
  signal?.addEventListener("abort", wake);
});

/** Resolves after a short time, with whether the signal has yet to come. It keeps no process of Node.js alive. */
export const idle = (ms: number, signal: AbortSignal): Promise<boolean> => new Promise((resolve) => {
  (setTimeout(() => resolve(!signal.aborted), ms) as { unref?: () => void }).unref?.();
});
