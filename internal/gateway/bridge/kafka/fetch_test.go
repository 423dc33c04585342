package kafka

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/terntables/tern/internal/base/testkit"
)

// B287.
func TestBugAnAnswerTimesOutOnlyWhenItStopsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			for range 60 {
				time.Sleep(time.Second)
				_, _ = far.Write([]byte{0})
			}
		}()
		conn, began := &patientConn{Conn: near}, time.Now()
		testkit.Check(t, conn.SetReadDeadline(began.Add(10*time.Second)))
		got, err := io.ReadAll(conn)
		if took := time.Since(began); len(got) != 60 || took != 70*time.Second || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("it read %d bytes in %v, and ended with: %v", len(got), took, err)
		}
	})
}

// B419. The client makes a struct of each record, however small that is.
func TestBugABatchOfCountlessEmptyRecordsIsRefused(t *testing.T) {
	const maxBytes = 1 << 20
	bounded, err := boundedDecompressor(maxBytes)
	testkit.Check(t, err)
	for records, want := range map[int]error{maxBytes / recordBytes: nil, maxBytes/recordBytes + 1: kgo.ErrMaxDecompress} {
		i := &inflater{bounded: bounded, maxBytes: maxBytes, credit: 1}
		_, err := i.Decompress(s2.EncodeSnappy(nil, bytes.Repeat([]byte{12, 0, 0, 0, 1, 1, 0}, records)), kgo.CodecSnappy)
		testkit.Equal(t, "the outcome", err, want)
	}
}
