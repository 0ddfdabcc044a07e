// Draws a view again if part of it failed for a reason that may pass, such as a busy node or a reply that was cut off.

import * as node from './node.js';

const firstPauseMs = 1000;
let onMishap; // of the newest drawing

// persist draws until a drawing has no mishap, or another view has begun. The pauses double, so a forgotten tab costs little.
export async function persist(draw) {
  for (let pauseMs = firstPauseMs; ; pauseMs *= 2) {
    const mishap = new Promise(resolve => { onMishap = resolve; });
    const own = onMishap;
    await draw(pauseMs === firstPauseMs);
    await mishap;
    await new Promise(resolve => setTimeout(resolve, pauseMs));
    if (own !== onMishap) return;
  }
}

// drawAgain says that the present view shows something that is yet to change.
export const drawAgain = () => onMishap();

// noteFailure hears of a failure in the present view, which may be the client's, and throws it on.
export function noteFailure(error) {
  if (error.name === 'Unanswered') onMishap();
  throw error;
}

// These are the views' ways to ask the node.
export const get = path => node.get(path).catch(noteFailure);
export const call = (method, message) => node.call(method, message).catch(noteFailure);
