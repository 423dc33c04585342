package sim

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/test/sim/world"
)

// One client, one call at a time. Its delete times out, so it repeats it, and then writes the row anew.
func TestBugALateDeleteTakesARowWrittenAfterItsRepeat(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		table := st.admin.Table(notes)
		late := st.once(world.Late, step(nil, "write", st.owner.Host))
		if err := table.Delete(st.within(time.Second), []byte("a")); !errors.Is(err, tern.ErrUnknown) {
			st.t.Fatalf("the delete was held up, and ended with %v", err)
		}
		st.await(late)
		st.must(table.Delete(st.within(serviceLimit), []byte("a")))
		st.put("a", "written after the repeat")
		time.Sleep(2 * world.Lateness)
		st.expect("a", "written after the repeat")
	})
}

// A bulk writer with AtLeastOnce, as tern import has, reports both writes as acknowledged and no failure at all.
func TestBugAResentWriteIsUndoneByItsFirstCopy(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		host := st.NewHost("bulk writer")
		st.clients = append(st.clients, host)
		network := lateWriteNetwork{host.Start(), []byte("the first value"), new(atomic.Bool)}
		client, err := tern.Connect(rpc.WithNetwork(st.within(serviceLimit), network), st.master.Name)
		st.must(err)
		defer client.Close()
		w := client.Table(notes).NewBulkWriter(st.within(serviceLimit), tern.BulkOptions{AtLeastOnce: true})
		for _, value := range []string{"the first value", "the second value"} {
			st.must(w.Add([]byte("a"), tern.Put("f", nil, 1000, []byte(value))))
			st.must(w.Flush())
		}
		if st.must(w.Close()); !network.struck.Load() {
			st.t.Fatal("no write was held up, which proves nothing")
		}
		st.expect("a", "the second value")
		time.Sleep(2 * world.Lateness)
		st.expect("a", "the second value")
	})
}

// lateWriteNetwork is a proxy that resets the caller's side of one connection, and passes on what it had been sent later.
type lateWriteNetwork struct {
	rpc.Network
	marked []byte
	struck *atomic.Bool
}

func (n lateWriteNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &lateWriteConn{Conn: c, network: n}, nil
}

type lateWriteConn struct {
	net.Conn
	network lateWriteNetwork
	reset   atomic.Bool
}

func (c *lateWriteConn) Write(data []byte) (int, error) {
	if !bytes.Contains(data, c.network.marked) || c.network.struck.Swap(true) {
		return c.Conn.Write(data)
	}
	c.reset.Store(true)
	held := bytes.Clone(data)
	time.AfterFunc(world.Lateness, func() { _, _ = c.Conn.Write(held); _ = c.Conn.Close() })
	return len(data), nil
}

func (c *lateWriteConn) Read(p []byte) (int, error) {
	if c.reset.Load() {
		return 0, syscall.ECONNRESET
	}
	return c.Conn.Read(p)
}

func (c *lateWriteConn) Close() error {
	if c.reset.Load() {
		return nil
	}
	return c.Conn.Close()
}
