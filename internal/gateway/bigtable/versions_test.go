package bigtable

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
	"google.golang.org/grpc"

	"github.com/terntables/tern/internal/base/testkit"
)

// heldLink is a connection that can keep what is sent, and deliver it all at once.
type heldLink struct {
	net.Conn
	mu      sync.Mutex
	holding bool
	held    []byte
}

func (l *heldLink) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.holding {
		return l.Conn.Write(p)
	}
	l.held = append(l.held, p...)
	return len(p), nil
}

func (l *heldLink) hold(on bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, err := l.Conn.Write(l.held)
	l.holding, l.held = on, nil
	return err
}

// docs/operating/time.md: two writes to a cell that are a millisecond or more apart are two versions, however long they are held up.
func TestPutsThatReachTheGatewayTogetherAreVersions(t *testing.T) {
	t.Parallel()
	const puts = 100
	direct, links := serveCluster(t), make(chan *heldLink, 1)
	table := dial(t, "passthrough:///"+direct.conn.Target(), grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		link := &heldLink{Conn: conn}
		select {
		case links <- link:
		default:
		}
		return link, err
	})).create(t, "t")
	testkit.Check(t, table.Apply(t.Context(), "other", set("f", "q", 0, "")))

	link := <-links
	testkit.Check(t, link.hold(true))
	failures := make([]error, puts)
	var callers sync.WaitGroup
	for i := range puts {
		callers.Go(func() { failures[i] = table.Apply(t.Context(), "row", set("f", "q", google.ServerTime, fmt.Sprint(i))) })
		time.Sleep(2 * time.Millisecond)
	}
	testkit.Check(t, link.hold(false))
	callers.Wait()

	found := map[string]bool{}
	for _, c := range must(table.ReadRow(t.Context(), "row"))(t)["f"] {
		found[string(c.Value)] = true
	}
	for i, err := range failures {
		if err == nil && !found[fmt.Sprint(i)] {
			t.Fatalf("put %d was acknowledged, and is not among the %d versions", i, len(found))
		}
	}
}
