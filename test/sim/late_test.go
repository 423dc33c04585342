package sim

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// holder is a proxy that keeps the first frame with a mark in it until it is told to pass it on, whatever its sender does meanwhile.
type holder struct {
	rpc.Network
	mark   []byte
	resets bool // It tells the sender that the connection has broken.
	// forgets has the sender told at once that nobody knows the outcome. So only its own wait can make the held frame too late.
	forgets bool
	// cancellations is what becomes of the sender's calls of late.Cancel. By default they arrive.
	cancellations fate
	// wanted leaves late.Validity.Wanted in the held frame. By default it is taken out, as it would stop the attempt before the other defences.
	wanted bool

	struck  atomic.Bool
	held    chan struct{}
	release func()
}

type fate int

const (
	arrive fate = iota
	lost
	// garbled ones are answered, but name another attempt. The other defences must then stop the held one by themselves.
	garbled
)

func (h *holder) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := h.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &heldConn{Conn: c, holder: h, closed: make(chan struct{})}, nil
}

type heldConn struct {
	net.Conn
	holder  *holder
	holding atomic.Bool
	closing sync.Once
	closed  chan struct{}
}

func (c *heldConn) Write(data []byte) (int, error) {
	h := c.holder
	if h.forgets && methodOf(data) == string(wire.Inquire) {
		_, err := c.Conn.Write(forgotten(data))
		return len(data), err
	}
	if h.cancellations != arrive && methodOf(data) == string(late.Cancel) {
		if h.cancellations == lost {
			return len(data), nil
		}
		_, err := c.Conn.Write(rewritten(data, func(terms map[any]any) bool { delete(terms, uint64(3)); return true }))
		return len(data), err
	}
	if !bytes.Contains(data, h.mark) || h.struck.Swap(true) {
		return c.Conn.Write(data)
	}
	c.holding.Store(true)
	frame := bytes.Clone(data)
	if !h.wanted {
		frame = withoutWanted(frame)
	}
	h.release = func() {
		_, _ = c.Conn.Write(frame)
		time.Sleep(2 * time.Second)
		_ = c.Conn.Close()
	}
	close(h.held)
	return len(data), nil
}

func (c *heldConn) Read(p []byte) (int, error) {
	if !c.holding.Load() {
		return c.Conn.Read(p)
	}
	if !c.holder.resets {
		<-c.closed
	}
	return 0, syscall.ECONNRESET
}

func (c *heldConn) Close() error {
	if c.closing.Do(func() { close(c.closed) }); c.holding.Load() {
		return nil
	}
	return c.Conn.Close()
}

// through returns a client on a host of its own, whose network is wrapped.
func (st *stage) through(name string, wrap func(rpc.Network) rpc.Network) *tern.Client {
	host := st.NewHost(name)
	st.clients = append(st.clients, host)
	client, err := tern.Connect(rpc.WithNetwork(st.within(serviceLimit), wrap(host.Start())), st.master.Name)
	st.must(err)
	return client
}

func (st *stage) behindHolder(mark string) (*tern.Client, *holder) {
	h := &holder{mark: []byte(mark), held: make(chan struct{})}
	return st.through("held client", func(n rpc.Network) rpc.Network { h.Network = n; return h }), h
}

// cancelWhenHeld makes a call that has no deadline, and gives it up as soon as it is on its way.
func (st *stage) cancelWhenHeld(ctx context.Context, h *holder, call func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	go func() { <-h.held; cancel() }()
	st.requireUnknown(call(ctx))
}

func (st *stage) requireUnknown(err error) {
	if !errors.Is(err, tern.ErrUnknown) {
		st.t.Fatalf("the call was held up, and ended with %v", err)
	}
}

func note(value string) tern.Mutation { return tern.Put("f", nil, 1000, []byte(value)) }

var lateChanges = map[string]func(context.Context, *tern.Table) error{
	"put": func(ctx context.Context, t *tern.Table) error { return t.Apply(ctx, []byte("a"), note("held")) },
	"delete": func(ctx context.Context, t *tern.Table) error {
		return t.Apply(ctx, []byte("a"), tern.Put("f", []byte("held"), 1000, nil), tern.DeleteRow())
	},
	"append": func(ctx context.Context, t *tern.Table) error {
		_, err := t.Append(ctx, []byte("a"), "f", nil, []byte("held"))
		return err
	},
}

// The attempt is let go before it has run out, so only the client's cancelling it, or the tablet's arrival, can stop it.
func TestACancelledWriteNeverUndoesItsClientsNext(t *testing.T) {
	for kind, change := range lateChanges {
		for _, moves := range []bool{false, true} {
			t.Run(kind+map[bool]string{true: " through two moves"}[moves], func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client, h := st.behindHolder("held")
					defer client.Close()
					h.cancellations = garbled
					ctx, table := st.within(serviceLimit), client.Table(notes)
					st.must(table.Apply(ctx, []byte("a"), note("old")))
					st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return change(ctx, table) })
					if moves {
						st.must(st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name))
						_, err := table.Get(ctx, []byte("a")) // So that the next write never goes to the first server.
						st.must(err)
					}
					st.must(table.Apply(ctx, []byte("a"), note("new")))
					if moves {
						st.must(st.admin.Move(ctx, notes, []byte("a"), st.owner.Name))
					}
					h.release()
					st.expect("a", "new")
				})
			})
		}
	}
}

// The server is fenced, and joins again in the same process, so the attempt's connection lives on.
func TestACancelledWriteNeverUndoesItsClientsNextThroughARecovery(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("held")
		defer client.Close()
		h.cancellations = garbled
		ctx, table := st.within(2*serviceLimit), client.Table(notes)
		st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return lateChanges["put"](ctx, table) })
		was := st.rows(notes)[0].Owner
		st.evict(was.Incarnation)
		st.awaitRejoin(was)
		st.must(table.Apply(ctx, []byte("a"), note("new")))
		st.insist(func(ctx context.Context, st *stage) error {
			return st.admin.Move(ctx, notes, []byte("a"), st.owner.Name)
		})
		h.release()
		st.expect("a", "new")
	})
}

func (st *stage) evict(id ids.Incarnation) {
	ctx := st.within(serviceLimit)
	servers, err := st.registry.Servers(ctx)
	st.must(err)
	for _, s := range servers {
		if s.Incarnation == id {
			st.must(st.registry.Evict(ctx, s))
		}
	}
}

// The next write comes from another client, as from a second run of the tern command or through another gateway.
func TestAChangeThatHasEndedAsUnknownUndoesNobodysNext(t *testing.T) {
	changes := map[string]func(context.Context, *tern.Client) error{
		"drop-rows":  func(ctx context.Context, c *tern.Client) error { return c.DropRows(ctx, notes, tern.All()) },
		"drop-table": func(ctx context.Context, c *tern.Client) error { return c.DropTable(ctx, notes) },
		"held":       func(ctx context.Context, c *tern.Client) error { return lateChanges["delete"](ctx, c.Table(notes)) },
	}
	for mark, change := range changes {
		for _, resets := range []bool{false, true} {
			t.Run(mark+map[bool]string{false: " times out", true: " is reset"}[resets], func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client, h := st.behindHolder(mark)
					defer client.Close()
					h.resets, h.forgets = resets, true
					limit := map[bool]time.Duration{false: 500 * time.Millisecond, true: serviceLimit}[resets]
					st.requireUnknown(change(st.within(limit), client))
					st.put("a", "new")
					h.release()
					st.expect("a", "new")
				})
			})
		}
	}
}

// A gateway has seen that its lease holds, and is fenced before its request arrives. The request has not run out.
func TestTheReceiverRefusesWhatAFencedGatewayHasSent(t *testing.T) {
	for mark, change := range map[string]func(context.Context, *tern.Client) error{
		"drop-rows": func(ctx context.Context, c *tern.Client) error { return c.DropRows(ctx, notes, tern.All()) },
		"held":      func(ctx context.Context, c *tern.Client) error { return lateChanges["put"](ctx, c.Table(notes)) },
	} {
		t.Run(mark, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				client, h := st.behindHolder(mark)
				defer client.Close()
				h.cancellations = garbled
				ctx := st.within(serviceLimit)
				servers, err := st.registry.Servers(ctx)
				st.must(err)
				var gateway ids.Incarnation
				for _, s := range servers {
					if s.Name == st.receiver.Name {
						gateway = s.Incarnation
					}
				}
				ctx = late.WithPermit(ctx, func() (ids.Incarnation, error) { return gateway, nil })
				st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return change(ctx, client) })
				st.evict(gateway)
				st.put("a", "new")
				time.Sleep(100 * time.Millisecond)
				h.release()
				st.expect("a", "new")
			})
		})
	}
}

// Every attempt takes longer on its way than the first is given.
func TestAWriteOnASlowLinkIsAppliedOnceInTheEnd(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.through("slow client", func(n rpc.Network) rpc.Network {
			return rewriting{n, func(frame []byte) []byte {
				if bytes.Contains(frame, []byte("slow")) {
					time.Sleep(5 * time.Second)
				}
				return frame
			}}
		})
		defer client.Close()
		for range 2 {
			_, err := client.Table(notes).Append(st.within(20*time.Second), []byte("a"), "f", nil, []byte("slow"))
			st.must(err)
		}
		st.expect("a", "slowslow")
	})
}

// rewriting is a network that changes what is sent. Each write to it must be one whole frame, as small ones are.
type rewriting struct {
	rpc.Network
	change func(frame []byte) []byte
}

func (n rewriting) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return rewrittenConn{c, n.change}, nil
}

type rewrittenConn struct {
	net.Conn
	change func([]byte) []byte
}

func (c rewrittenConn) Write(frame []byte) (int, error) {
	_, err := c.Conn.Write(c.change(frame))
	return len(frame), err
}

// Of late.Carrier, and of late.Validity.
const termsKey, nameKey, stopKey, wantedKey, lapsesKey = uint64(20), uint64(3), uint64(6), uint64(7), uint64(10)

// olderClient returns one that sends no terms. Tickets, IDs and versions must stop its late calls by themselves, as they
// must those that are held up inside the master.
func (st *stage) olderClient() *tern.Client {
	return st.through("older client", func(n rpc.Network) rpc.Network {
		return withRequests(n, func(request map[any]any) { delete(request, termsKey) })
	})
}

// unstoppableClient is olderClient for drops of tables and families, which are refused if they have no terms.
// Its terms for those never run out, and say that the caller waits for ever.
func (st *stage) unstoppableClient() *tern.Client {
	return st.through("older client", func(n rpc.Network) rpc.Network {
		return withRequests(n, func(request map[any]any) {
			const never = 1000 * time.Hour
			if terms := request[termsKey].(map[any]any); terms[stopKey] != nil {
				terms[nameKey].([]any)[1], terms[stopKey], terms[wantedKey] = never, never, never
				delete(terms, lapsesKey)
			} else {
				delete(request, termsKey)
			}
		})
	})
}

// withRequests changes the requests that have terms. See docs/formats/protocol.md for the frames.
func withRequests(n rpc.Network, change func(request map[any]any)) rpc.Network {
	return rewriting{n, func(frame []byte) []byte {
		return rewritten(frame, func(request map[any]any) bool {
			if request[termsKey] == nil {
				return false
			}
			change(request)
			return true
		})
	}}
}

func withoutWanted(frame []byte) []byte {
	return rewritten(frame, func(request map[any]any) bool {
		terms, found := request[termsKey].(map[any]any)
		if methodOf(frame) == string(late.Renew) {
			terms, found = request, true
		}
		delete(terms, uint64(7))
		return found
	})
}

// waitingClient returns one that does not say when its callers were waiting. Only cancellations and limits stop its late drops.
func (st *stage) waitingClient() *tern.Client {
	return st.through("other client", func(n rpc.Network) rpc.Network { return rewriting{n, withoutWanted} })
}

const nameAt = 19

func methodOf(frame []byte) string {
	if len(frame) < nameAt {
		return ""
	}
	return string(frame[nameAt:min(len(frame), nameAt+int(frame[nameAt-1]))])
}

func rewritten(frame []byte, change func(request map[any]any) (changed bool)) []byte {
	var request map[any]any
	requestAt := nameAt + len(methodOf(frame)) + rpc.HeadBytes
	if codec.Unmarshal(frame[requestAt:], &request) != nil || !change(request) {
		return frame
	}
	frame = append(bytes.Clone(frame[:requestAt]), codec.Marshal(request)...)
	binary.LittleEndian.PutUint32(frame[2:], uint32(len(frame)-10))
	table := crc32.MakeTable(crc32.Castagnoli)
	binary.LittleEndian.PutUint32(frame[6:], crc32.Update(crc32.Checksum(frame[:6], table), table, frame[10:]))
	return frame
}

func TestACancelledWriteNeverBringsBackWhatItsClientHasDropped(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("held")
		defer client.Close()
		h.cancellations = garbled
		ctx := st.within(serviceLimit)
		st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return lateChanges["put"](ctx, client.Table(notes)) })
		st.must(client.DropRows(ctx, notes, tern.All()))
		h.release()
		st.expect("a", "")
	})
}

// Each drop comes sooner than the writer can take a reading and use it.
func TestABurstOfDropsKeepsOutNoDistantWriterOfOtherRows(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client := st.through("distant client", func(n rpc.Network) rpc.Network {
			return rewriting{n, func(frame []byte) []byte { time.Sleep(200 * time.Millisecond); return frame }}
		})
		defer client.Close()
		table := client.Table(notes)
		st.must(table.Apply(st.within(serviceLimit), []byte("a"), note("old")))
		defer st.inBackground(func(ctx context.Context) {
			for ctx.Err() == nil {
				_ = st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))
			}
		})()
		for range 5 {
			st.must(table.Apply(st.within(10*time.Second), []byte("a"), note("new")))
		}
	})
}

func TestACancelledWriteNeverBringsBackARowWhateverFollowsTheDrop(t *testing.T) {
	dropOthers := func(ctx context.Context, st *stage) { st.must(st.admin.DropRows(ctx, notes, tern.Prefix([]byte("b")))) }
	for name, next := range map[string]func(context.Context, *stage){
		"another drop": dropOthers,
		"a later drop": func(ctx context.Context, st *stage) { time.Sleep(5 * time.Second); dropOthers(ctx, st) },
		"a split":      func(ctx context.Context, st *stage) { st.must(st.admin.Split(ctx, notes, []byte("c"))) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				// The attempt is given an hour, as if the server's clock stood still.
				h := &holder{mark: []byte("held"), held: make(chan struct{})}
				client := st.through("held client", func(n rpc.Network) rpc.Network {
					h.Network = n
					return withRequests(h, func(request map[any]any) {
						name := request[termsKey].(map[any]any)[uint64(3)].([]any)
						name[1] = name[1].(uint64) + uint64(time.Hour)
					})
				})
				defer client.Close()
				h.cancellations = garbled
				ctx := st.within(2 * serviceLimit)
				st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return lateChanges["put"](ctx, client.Table(notes)) })
				st.must(st.admin.DropRows(ctx, notes, tern.Keys([]byte("a"))))
				next(ctx, st)
				h.release()
				st.expect("a", "")
			})
		})
	}
}

// The drop's order is held up between the master and the server, or its request is cancelled. The client does not repeat it.
func TestBugADropThatWasGivenUpTakesItsClientsNextWrite(t *testing.T) {
	t.Run("cancelled", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			client, h := st.behindHolder("drop-rows")
			defer client.Close()
			h.cancellations = garbled
			ctx := st.within(serviceLimit)
			st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return client.DropRows(ctx, notes, tern.All()) })
			st.must(client.Table(notes).Apply(ctx, []byte("a"), note("new")))
			h.release()
			st.expect("a", "new")
		})
	})
	t.Run("begun", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			order := st.once(world.Late, step(st.master.Host, string(control.Do), st.owner.Host))
			st.requireUnknown(st.admin.DropRows(st.within(2*time.Second), notes, tern.Keys([]byte("a"))))
			st.await(order)
			st.put("a", "new")
			time.Sleep(2 * world.Lateness)
			st.expect("a", "new")
		})
	})
	t.Run("from another process", func(t *testing.T) {
		onStage(t, calm(), func(st *stage) {
			other := st.waitingClient()
			defer other.Close()
			order := st.once(world.Late, step(st.master.Host, string(control.Do), st.owner.Host))
			st.requireUnknown(other.DropRows(st.within(2*time.Second), notes, tern.Keys([]byte("a"))))
			st.await(order)
			st.put("a", "new")
			time.Sleep(2 * world.Lateness)
			st.expect("a", "new")
		})
	})
}

// The order is let go within the drop's limit, so only cancelling it, or waiting the limit out, spares the write.
func TestACancelledDropTakesNobodysNextWrite(t *testing.T) {
	for name, cutOff := range map[string]bool{"called off": false, "waited out": true} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				var gone atomic.Bool
				other := st.through("other client", func(n rpc.Network) rpc.Network {
					return rewriting{n, func(frame []byte) []byte { return map[bool][]byte{false: withoutWanted(frame)}[gone.Load()] }}
				})
				defer other.Close()
				order := st.once(world.Tardy, step(st.master.Host, string(control.Do), st.owner.Host))
				ctx, cancel := context.WithCancel(st.ctx)
				go func() { st.await(order); gone.Store(cutOff); cancel() }()
				began := time.Now()
				st.requireUnknown(other.DropRows(ctx, notes, tern.Keys([]byte("a"))))
				if took := time.Since(began); took > map[bool]time.Duration{false: 400 * time.Millisecond, true: 1200 * time.Millisecond}[cutOff] {
					t.Errorf("it took %v", took)
				}
				st.put("a", "new")
				time.Sleep(2 * world.Lateness)
				st.expect("a", "new")
			})
		})
	}
}

// The deadline passes at each step of the drop in turn.
func TestADropThatRunsOutAtAnyStepTakesNobodysNextWrite(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		other := st.waitingClient()
		defer other.Close()
		for after := time.Duration(0); after < 80*time.Millisecond; after += 2 * time.Millisecond {
			st.put("a", "old")
			_ = other.DropRows(st.within(after), notes, tern.Keys([]byte("a")))
			st.put("a", "new")
			time.Sleep(2 * time.Second)
			st.expect("a", "new")
		}
	})
}

// The order comes in time, but the flush that must come before the pause is held up.
func TestADropThatRunsOutInsideAServerTakesNobodysNextWrite(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		other := st.waitingClient()
		defer other.Close()
		large := make([]byte, 3<<20)
		_, _ = rand.Read(large)
		st.put("a", "old")
		st.put("b", string(large))
		mend := st.sever(hostsOf(st.owner), hostsOf(st.stores...))
		st.requireUnknown(other.DropRows(st.within(200*time.Millisecond), notes, tern.Keys([]byte("a"))))
		time.AfterFunc(100*time.Millisecond, mend)
		st.put("a", "new")
		time.Sleep(5 * time.Second)
		st.expect("a", "new")
	})
}

// Its limit passes while the master misses the server of one of its tablets, and has yet to call that through another.
// What was dropped at first is not dropped again.
func TestADropOutlastsItsLimit(t *testing.T) {
	t.Run("renewed", func(t *testing.T) { dropOutlastsItsLimit(t, world.Proceed) })
	t.Run("not renewed", func(t *testing.T) { dropOutlastsItsLimit(t, world.Lose) })
}

func dropOutlastsItsLimit(t *testing.T, renewals world.Fate) {
	onStage(t, calm(), func(st *stage) {
		defer st.always(renewals, step(nil, string(late.Renew), nil))()
		ctx := st.within(2 * serviceLimit)
		st.must(st.admin.Move(ctx, notes, []byte("z"), st.receiver.Name))
		st.put("a", "old")
		st.put("z", "old")
		defer st.sever(hostsOf(st.receiver), hostsOf(st.master))()
		dropped := make(chan error, 1)
		go func() { dropped <- st.admin.DropRows(ctx, notes, tern.All()) }()
		time.Sleep(time.Second)
		st.expect("a", "")
		st.put("a", "new")
		st.must(<-dropped)
		st.expect("a", "new")
		st.expect("z", "")
	})
}

// The sender says nothing more once the master has begun, as if it had been killed.
func TestBugAKilledSendersDropTakesAnotherClientsNextWrite(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		var killed atomic.Bool
		other := st.through("other client", func(n rpc.Network) rpc.Network {
			return rewriting{n, func(frame []byte) []byte { return map[bool][]byte{false: frame}[killed.Load()] }}
		})
		defer other.Close()
		order := st.once(world.Tardy, step(st.master.Host, string(control.Do), st.owner.Host))
		ctx, kill := context.WithCancel(st.ctx)
		ended := make(chan error)
		go func() { ended <- other.DropRows(ctx, notes, tern.Keys([]byte("a"))) }()
		st.await(order)
		killed.Store(true)
		kill()
		st.put("a", "new")
		st.requireUnknown(<-ended)
		st.expect("a", "new")
	})
}

// The drop is let go before it has run out. Calling it off costs no row, and keeps out no later drop.
func TestACancelledDropSparesItsClientsNextWritesWhateverFollows(t *testing.T) {
	type action func(context.Context, *stage) error
	split := func(ctx context.Context, st *stage) error { return st.admin.Split(ctx, notes, []byte("b")) }
	move := func(ctx context.Context, st *stage) error {
		return st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name)
	}
	merge := func(ctx context.Context, st *stage) error { return st.admin.Merge(ctx, notes, []byte("a")) }
	for name, c := range map[string]struct{ before, after []action }{
		"nothing": {}, "split": {after: []action{split}}, "move": {after: []action{move}},
		"two tablets": {before: []action{split}}, "merge": {[]action{split}, []action{merge}},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				client, h := st.behindHolder("drop-rows")
				defer client.Close()
				h.cancellations = garbled
				ctx, table := st.within(serviceLimit), client.Table(notes)
				for _, do := range c.before {
					st.must(do(ctx, st))
				}
				st.put("d", "outside")
				st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return client.DropRows(ctx, notes, tern.Range(nil, []byte("d"))) })
				st.must(table.Apply(ctx, []byte("a"), note("new")))
				_, err := table.Append(ctx, []byte("c"), "f", nil, []byte("appended"))
				st.must(err)
				for _, do := range c.after {
					st.must(do(ctx, st))
				}
				h.release()
				st.expect("a", "new")
				st.expect("c", "appended")
				st.expect("d", "outside")
				st.must(client.DropRows(ctx, notes, tern.Keys([]byte("a"))))
				st.expect("a", "")
			})
		})
	}
}

func TestBugACancelledWriteUndoesAnotherClientsNext(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("held")
		defer client.Close()
		st.cancelWhenHeld(st.within(serviceLimit), h, func(ctx context.Context) error { return lateChanges["put"](ctx, client.Table(notes)) })
		st.put("a", "new")
		h.release()
		st.expect("a", "new")
	})
}

// It takes one round trip if the server answers, and otherwise as long as the attempt lasts.
func TestACancelledChangeReturnsOnceItCannotLand(t *testing.T) {
	for kind, change := range lateChanges {
		for cancellations, limit := range map[fate]time.Duration{arrive: 100 * time.Millisecond, lost: 1100 * time.Millisecond} {
			t.Run(kind+map[fate]string{lost: " that cannot be called off"}[cancellations], func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client, h := st.behindHolder("held")
					defer client.Close()
					h.cancellations = cancellations
					began := time.Now()
					st.cancelWhenHeld(st.within(serviceLimit), h, func(ctx context.Context) error { return change(ctx, client.Table(notes)) })
					if took := time.Since(began); took > limit {
						t.Errorf("it took %v", took)
					}
					st.put("a", "new")
					h.release()
					st.expect("a", "new")
				})
			})
		}
	}
}

// Writes that come together share calls. The others in the held call go on waiting, so the cancelled one must leave it.
func TestACancelledWriteInASharedCallUndoesNobodysNext(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("held")
		defer client.Close()
		const writers = 1000
		ctx, table := st.within(serviceLimit), client.Table(notes)
		st.must(table.Apply(ctx, []byte("a"), note("old")))
		begin := make(chan struct{})
		defer st.inBackground(func(ctx context.Context) {
			_ = parallel.Times(ctx, writers, writers, func(ctx context.Context, i int) error {
				if i == writers/2 {
					close(begin)
				}
				return table.Apply(ctx, fmt.Appendf(nil, "b%d", i), note("other"))
			})
		})()
		<-begin
		st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return lateChanges["put"](ctx, table) })
		st.put("a", "new")
		h.release()
		st.expect("a", "new")
	})
}

// The sender says nothing more once its request is on its way, as if it had been killed. A gateway's caller that
// cancels does not wait for the gateway either.
func TestBugAKilledSendersWriteUndoesAnotherClientsNext(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("held")
		defer client.Close()
		h.cancellations, h.wanted = lost, true
		ctx, kill := context.WithCancel(st.within(serviceLimit))
		ended := make(chan error)
		go func() { ended <- lateChanges["put"](ctx, client.Table(notes)) }()
		<-h.held
		kill()
		st.put("a", "new")
		h.release()
		st.requireUnknown(<-ended)
		st.expect("a", "new")
	})
}

// As a gateway's callers do, many writers find the same drop in doubt.
func TestManyWritersCallOffADropAtOnce(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("drop-rows")
		defer client.Close()
		h.cancellations = garbled
		ctx, table := st.within(serviceLimit), client.Table(notes)
		st.must(st.admin.Split(ctx, notes, []byte("b")))
		st.must(st.admin.Move(ctx, notes, []byte("a"), st.receiver.Name))
		st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return client.DropRows(ctx, notes, tern.All()) })
		st.must(parallel.Times(ctx, 16, 16, func(ctx context.Context, i int) error {
			return table.Apply(ctx, []byte{'a', byte('a' + i)}, note("new"))
		}))
		h.release()
		for i := range 16 {
			st.expect(string([]byte{'a', byte('a' + i)}), "new")
		}
	})
}

// The other drop has the lower ticket, so it is cancelled too. Its caller is still waiting, and must not be told that it is done until it is.
func TestCallingOffADropDoesNotLoseAnotherClientsDrop(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("drop-rows")
		defer client.Close()
		ctx := st.within(serviceLimit)
		st.put("b", "old")
		dropped := make(chan error, 1)
		order := st.once(world.Late, step(st.master.Host, string(control.Do), st.owner.Host))
		go func() { dropped <- st.admin.DropRows(ctx, notes, tern.Keys([]byte("b"))) }()
		st.await(order)
		st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return client.DropRows(ctx, notes, tern.Keys([]byte("a"))) })
		st.must(client.Table(notes).Apply(ctx, []byte("a"), note("new")))
		st.must(<-dropped)
		h.release()
		st.expect("a", "new")
		st.expect("b", "")
	})
}

func TestADropInDoubtHoldsUpNoWriteToALaterTableOfThatName(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		client, h := st.behindHolder("drop-rows")
		defer client.Close()
		ctx, table := st.within(serviceLimit), client.Table(notes)
		st.must(table.Apply(ctx, []byte("a"), note("old")))
		st.cancelWhenHeld(ctx, h, func(ctx context.Context) error { return client.DropRows(ctx, notes, tern.All()) })
		st.must(st.admin.DropTable(ctx, notes))
		st.must(st.admin.CreateTable(ctx, tern.Schema{Name: notes, Families: []tern.Family{{Name: "f"}}}))
		st.must(table.Apply(ctx, []byte("a"), note("new")))
		h.release()
		st.expect("a", "new")
	})
}
