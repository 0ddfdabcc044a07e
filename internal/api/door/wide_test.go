package door

import (
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
)

// bulkFrom sends a window of data that no handler takes, on a connection that then asks to be wide.
func bulkFrom(t *testing.T, l *listener, host byte) *visit {
	v := visitFrom(t, l, host, func(f *http2.Framer) {
		for range ReceiveWindow / MaxFrameBytes {
			_ = f.WriteData(1, false, make([]byte, MaxFrameBytes))
		}
	}, nil)
	synctest.Wait()
	Widen(v.ctx)
	return v
}

const narrowFrames, wideFrames = maxUnreadBytes/MaxFrameBytes + 1, wideUnreadBytes/MaxFrameBytes + 1

// A handler on a busy node may get a turn only every 20 ms, and must then find all that a gateway has sent meanwhile.
func TestAWideConnectionIsReadWhileItsHandlerWaitsForACore(t *testing.T) {
	const sentMeanwhile = 250_000 * 200 / 50
	if wideFrames*MaxFrameBytes < sentMeanwhile {
		t.Errorf("%d frames are too few", wideFrames)
	}
	synctest.Test(t, func(t *testing.T) { bulkFrom(t, newDoor(), 1).wantRead(t, wideFrames) })
}

func TestWideConnectionsAreFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newDoor()
		var last *visit
		for host := range byte(maxWide / maxWideOfHost) {
			for range maxWideOfHost {
				last = bulkFrom(t, l, host)
				Widen(last.ctx) // takes no second place
				last.wantRead(t, wideFrames)
			}
			bulkFrom(t, l, host).wantRead(t, narrowFrames)
		}
		late := bulkFrom(t, l, 200)
		late.wantRead(t, narrowFrames)
		last.ctx.Value(connKey{}).(*conn).Close()
		synctest.Wait()
		Widen(late.ctx)
		late.wantRead(t, wideFrames)
	})
}
