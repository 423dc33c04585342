package kafka

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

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
