package transfer

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
)

// lateCopyNetwork resets the first write on the client's side, and delivers it a second later, as a proxy can.
type lateCopyNetwork struct {
	rpc.TCP
	struck    atomic.Bool
	held      chan struct{}
	delivered chan struct{}
}

type lateCopyConn struct {
	net.Conn
	network *lateCopyNetwork
	reset   atomic.Bool
}

func (n *lateCopyNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &lateCopyConn{Conn: conn, network: n}, nil
}

func (c *lateCopyConn) Write(p []byte) (int, error) {
	if !bytes.Contains(p, []byte("\x05write")) || c.network.struck.Swap(true) {
		return c.Conn.Write(p)
	}
	c.reset.Store(true)
	close(c.network.held)
	request := bytes.Clone(p)
	time.AfterFunc(time.Second, func() {
		defer close(c.network.delivered)
		_, _ = c.Conn.Write(request)
		time.Sleep(500 * time.Millisecond)
		_ = c.Conn.Close()
	})
	return len(p), nil
}

func (c *lateCopyConn) Read(p []byte) (int, error) {
	if c.reset.Load() {
		return 0, io.ErrUnexpectedEOF
	}
	return c.Conn.Read(p)
}

func (c *lateCopyConn) Close() error {
	if c.reset.Load() {
		return nil
	}
	return c.Conn.Close()
}

// docs/using/cli.md: "Of two lines for one cell and timestamp, the later wins."
func TestBugImportsLateCopyUndoesALaterLine(t *testing.T) {
	r := newRig(t)
	job := r.job("t", CSV)
	network := &lateCopyNetwork{held: make(chan struct{}), delivered: make(chan struct{})}
	var err error
	job.Client, err = tern.Connect(rpc.WithNetwork(t.Context(), network), r.cluster.Seeds()...)
	testkit.Check(t, err)
	defer job.Client.Close()

	in, out := io.Pipe()
	go func() {
		_, _ = io.WriteString(out, "key,f:status\ntruck-7,earlier\n")
		<-network.held
		_, _ = io.WriteString(out, "truck-7,later\n")
		_ = out.Close()
	}()
	if err := (&Import{Job: job, Timestamp: 1000}).Run(t.Context(), in); err != nil {
		t.Log("the import failed, and so promises nothing:", err)
		return
	}
	<-network.delivered
	if got := r.cells("t"); len(got) != 1 || got[0] != "truck-7 f:status@1000=later" {
		t.Errorf("the import succeeded, and the table has %q", got)
	}
}
