package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/logqueue"
)

func TestTheFinalErrorReachesAReaderOfTheLogThatWasFarBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := logqueue.New(writer)
		c := &cli{stderr: queue, queue: queue}
		for range 2 << 10 {
			fmt.Fprintf(queue, "%1023d\n", 0)
		}
		go func() {
			c.finish(errors.New("the disk has failed"))
			writer.Close()
		}()
		time.Sleep(time.Second)
		if log, _ := io.ReadAll(reader); !strings.HasSuffix(string(log), "megablock: the disk has failed\n") {
			t.Errorf("the log ends with %q", log[max(0, len(log)-40):])
		}
	})
}
