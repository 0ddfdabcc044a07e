package door

import (
	"encoding/binary"
	"iter"

	"golang.org/x/net/http2"
)

// A frameHeader begins each frame of HTTP/2. See RFC 9113, section 4.1.
type frameHeader [9]byte

func (h *frameHeader) length() int               { return int(binary.BigEndian.Uint32(h[:]) >> 8) }
func (h *frameHeader) kind() http2.FrameType     { return http2.FrameType(h[3]) }
func (h *frameHeader) has(flag http2.Flags) bool { return http2.Flags(h[4]).Has(flag) }
func (h *frameHeader) stream() uint32            { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

// continued reports whether the next frame must go on with this one's headers.
func (h *frameHeader) continued() bool {
	return (h.kind() == http2.FrameHeaders || h.kind() == http2.FrameContinuation) && !h.has(http2.FlagHeadersEndHeaders)
}

// endsStream reports whether a server that has sent this frame is done with its stream.
func (h *frameHeader) endsStream() bool {
	carriesReply := h.kind() == http2.FrameHeaders || h.kind() == http2.FrameData
	return h.kind() == http2.FrameRSTStream || carriesReply && h.has(http2.FlagDataEndStream)
}

// cost returns what a client pays to have this frame read.
func (h *frameHeader) cost() int {
	const settingBytes = 6
	length := min(h.length(), MaxFrameBytes) // net/http reads nothing of a longer one
	switch h.kind() {
	case http2.FrameHeaders:
		return callCost + length/headerBytesPerCost
	case http2.FrameContinuation:
		return MessageCost + length/headerBytesPerCost
	case http2.FrameSettings:
		return MessageCost + length/settingBytes*settingCost
	default:
		return MessageCost + length/bodyBytesPerCost
	}
}

// A frameScanner follows frames through bytes that come in any pieces. It keeps
// the header of the current one, and the start of its payload.
type frameScanner struct {
	frameHeader
	start [4]byte
	seen  int // bytes of this frame
}

// increment returns the payload of a window update.
func (s *frameScanner) increment() int { return int(binary.BigEndian.Uint32(s.start[:])) }

// frames takes in the next bytes, and yields at the end of each frame among them.
func (s *frameScanner) frames(b []byte) iter.Seq[*frameScanner] {
	const headerBytes = len(frameHeader{})
	return func(yield func(*frameScanner) bool) {
		for len(b) > 0 {
			var n int
			if s.seen < headerBytes {
				n = copy(s.frameHeader[s.seen:], b)
			} else {
				offset := s.seen - headerBytes
				n = min(len(b), s.length()-offset)
				copy(s.start[min(offset, len(s.start)):], b[:n])
			}
			b = b[n:]
			s.seen += n
			if s.seen == headerBytes+s.length() {
				s.seen = 0
				if !yield(s) {
					return
				}
			}
		}
	}
}
