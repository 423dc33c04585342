package bigtable

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
)

// cutOffLink is a connection that reads steadily, at no more than some rate.
type cutOffLink struct {
	net.Conn
	bytesPerS int
	free      time.Time
}

func (l *cutOffLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if l.bytesPerS > 0 {
		if idle := time.Now().Add(-10 * time.Millisecond); l.free.Before(idle) {
			l.free = idle
		}
		l.free = l.free.Add(time.Duration(n) * time.Second / time.Duration(l.bytesPerS))
		time.Sleep(time.Until(l.free))
	}
	return n, err
}

// cutOffDial connects to the same gateway again, and counts the connections that it has to make.
func cutOffDial(t *testing.T, u *user, bytesPerS int, dials *atomic.Int64) *user {
	return dial(t, "passthrough:///"+u.conn.Target(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(300<<20)),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return &cutOffLink{Conn: conn, bytesPerS: bytesPerS}, err
		}))
}

// docs/using/bigtable.md: Google's Go client "is given rows whole, up to 256 MiB". docs/using/limits.md: a caller that reads at
// 8 MiB/s is not cut off. This one reads at 100 MiB/s, which is a gigabit link.
func TestBugScanNeverPassesALargeRow(t *testing.T) {
	testkit.Slow(t)
	u := serve(t, clustertest.Start(t, clustertest.Options{Servers: 1}).Seeds())
	table := u.create(t, "t")
	testkit.Check(t, table.Apply(t.Context(), "a-large", set("f", "q", 1000, string(make([]byte, 80<<20)))))
	fill(t, table, "b-small")

	var dials atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	rows := 0
	err := cutOffDial(t, u, 100<<20, &dials).data.Open("t").ReadRows(ctx, google.InfiniteRange(""), func(google.Row) bool {
		rows++
		return true
	})
	if err != nil || rows != 2 || dials.Load() > 1 {
		t.Errorf("the scan gave %d rows of 2, the gateway hung up %d times, and the error is %v", rows, dials.Load()-1, err)
	}
}

// A program that leaves its scans early has done nothing wrong, and holds nothing. docs/using/limits.md: "With room to spare nobody is cut off".
func TestBugCancelledScansLeakTheGatewaysBudget(t *testing.T) {
	testkit.Slow(t)
	u := serve(t, clustertest.Start(t, clustertest.Options{Servers: 1}).Seeds())
	rows := make([]string, 10_000)
	for i := range rows {
		rows[i] = fmt.Sprintf("%060d", i)
	}
	fill(t, u.create(t, "t"), rows...)

	var dials, scans atomic.Int64
	table := cutOffDial(t, u, 0, &dials).data.Open("t")
	began := time.Now()
	going := func() bool { return dials.Load() <= 1 && scans.Load() < 30_000 && time.Since(began) < 90*time.Second }
	var running sync.WaitGroup
	for range 8 {
		running.Go(func() {
			for ; going(); scans.Add(1) {
				left := testkit.Dice.IntN(1500)
				_ = table.ReadRows(t.Context(), google.InfiniteRange(""), func(google.Row) bool { left--; return left > 0 })
			}
		})
	}
	for going() {
		increment := google.NewReadModifyWrite()
		increment.Increment("g", "n", 1)
		if _, err := table.ApplyReadModifyWrite(t.Context(), "counter", increment); err != nil {
			t.Errorf("an increment on the same connection is left unknown, with no fault anywhere: %v", err)
		}
	}
	running.Wait()
	if dials.Load() > 1 {
		t.Errorf("the gateway hung up after %d scans that were stopped early, eight at a time", scans.Load())
	}
}

// The calls of one connection share its speed, and each is judged as if it had the link to itself.
func TestBugCallsThatShareALinkCountAsStalled(t *testing.T) {
	testkit.Slow(t)
	const readers, rowBytes = 64, 2 << 20
	u := serve(t, clustertest.Start(t, clustertest.Options{Servers: 1}).Seeds())
	table := u.create(t, "t")
	for i := range readers {
		testkit.Check(t, table.Apply(t.Context(), fmt.Sprint(i), set("f", "q", 1000, string(make([]byte, rowBytes)))))
	}

	var dials, read atomic.Int64
	table = cutOffDial(t, u, 100<<20, &dials).data.Open("t")
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var running sync.WaitGroup
	for i := range readers {
		running.Go(func() {
			for range 5 {
				if row, err := table.ReadRow(ctx, fmt.Sprint(i)); err == nil && row != nil {
					read.Add(1)
				}
			}
		})
	}
	if running.Wait(); dials.Load() > 1 {
		t.Errorf("the gateway hung up %d times on a caller that reads at 100 MiB/s, which got %d rows of %d", dials.Load()-1, read.Load(), 5*readers)
	}
}
