package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsWrittenWhenWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		q := New(&out)
		for _, want := range []string{"x", "xx"} {
			if fmt.Fprint(q, "x"); out.String() != want {
				t.Errorf("the log is %q", &out)
			}
		}
	})
}

func TestAStalledReaderCostsOneShortWaitAndTheLinesThatDoNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excess = 1024, 7
		reader, writer := io.Pipe()
		q, began := New(writer), time.Now()
		q.ReportTo(slog.New(slog.NewTextHandler(q, nil)))
		var kept strings.Builder
		for i := range maxBytes/lineBytes + excess {
			if fmt.Fprintf(q, "%*d", lineBytes, i); kept.Len() < maxBytes {
				fmt.Fprintf(&kept, "%*d", lineBytes, i)
			}
		}
		if q.Flush(); time.Since(began) != linePatience+exitPatience {
			t.Errorf("the writer has waited for %v", time.Since(began))
		}
		time.AfterFunc(time.Second, func() { writer.Close() })
		all, _ := io.ReadAll(reader)
		if rest, ok := strings.CutPrefix(string(all), kept.String()); !ok || !strings.HasSuffix(rest, fmt.Sprintf(" lines=%d\n", excess)) {
			t.Errorf("the log has %d bytes, and ends with %q", len(all), all[max(0, len(all)-200):])
		}
	})
}
