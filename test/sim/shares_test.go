package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/sim/world"
)

// B497.
func TestADropOfOtherRowsRefusesNoShare(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		for i := range 5 {
			st.put("c", "to be dropped")
			st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix([]byte("c"))))
			calls := st.callsOf(func() { st.must(put(st.within(serviceLimit), st.writer, "a", fmt.Sprint(i))) })
			if st.expect("a", fmt.Sprint(i)); calls[string(wire.RelayWrite)] != 1 || calls[string(wire.Write)] > 0 {
				t.Errorf("after drop %d a write took %v", i, calls)
			}
		}
	})
}

// B498.
func TestAnOwnerThatIsShortOfMemoryHoldsUpNoOtherOwnersShares(t *testing.T) {
	s := calm()
	s.BufferBytes, s.latency = 256<<10, 200*time.Microsecond
	onStage(t, s, func(st *stage) {
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("z"), st.receiver.Name))
		writer, err := st.connectRelaying(st.within(serviceLimit), 1)
		st.must(err)
		defer st.always(world.Late, step(st.owner.Host, "store.put", nil))()
		for i := 0; put(st.within(time.Second), st.admin, fmt.Sprint("a", i), noise(100<<10)) == nil; i++ {
			if i > 100 {
				t.Fatal("the owner's memory does not fill")
			}
		}
		if longest := st.longestBeside(writer, notes); longest > 100*time.Millisecond {
			t.Errorf("a write to another server took %v", longest)
		}
	})
}

// B499. An owner keeps the deliveries of a flooded table waiting.
func TestOneTablesDeliveriesHoldUpNoOtherTablesWriters(t *testing.T) {
	onRelayStage(t, func(st *relayStage) {
		const other = "other"
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: other, Families: []tern.Family{{Name: "f"}}}))
		st.must(st.admin.Move(st.within(serviceLimit), other, []byte("z"), st.receiver.Name))
		defer st.slowMessages(st.owner, 90*time.Millisecond, string(relay.Deliver))()
		if longest := st.longestBeside(st.writer, other); longest > 80*time.Millisecond {
			t.Errorf("a write to another table took %v", longest)
		}
	})
}

// longestBeside times writes to a table's last rows, while the same writer has a write to the owner's notes in every beat.
func (st *stage) longestBeside(writer *tern.Client, table string) (longest time.Duration) {
	defer st.inBackground(func(ctx context.Context) {
		for i := 0; ctx.Err() == nil; i++ {
			go func() { _ = put(ctx, writer, fmt.Sprint("b", i), "v") }()
			time.Sleep(10 * time.Millisecond)
		}
	})()
	for i := range 20 {
		began := time.Now()
		if st.must(writer.Table(table).Apply(st.within(serviceLimit), fmt.Append(nil, "z", i), note("v"))); i > 0 {
			longest = max(longest, time.Since(began))
		}
	}
	return longest
}

// B500.
func TestAChangeThatMustReadADamagedRowIsRefusedAtOnce(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const sums = "sums"
		st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: sums, Families: []tern.Family{{Name: "f"}, {Name: "s", Aggregate: tern.Sum}}}))
		st.must(st.admin.Move(st.within(serviceLimit), sums, []byte("a"), st.owner.Name))
		table, row := st.admin.Table(sums), []byte("a")
		changes := map[string]func() error{
			"an increment": func() error {
				_, err := table.Increment(st.within(serviceLimit), row, "f", nil, 1)
				return err
			},
			"an addition": func() error { return table.Apply(st.within(serviceLimit), row, tern.Add("s", nil, 1000, 1)) },
		}
		for _, change := range changes {
			st.must(change())
		}
		st.must(st.admin.Flush(st.within(serviceLimit), sums))
		lost := st.rows(sums)[0].Contents.Slices[0].Section.File
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the file.
		st.awaitWorkers()
		time.Sleep(5 * time.Second)
		for name, change := range changes {
			began := time.Now()
			if err := change(); !errors.Is(err, tern.ErrPrecondition) || !strings.Contains(err.Error(), "damaged") || time.Since(began) > 2*time.Second {
				t.Errorf("%s ended after %v with %v", name, time.Since(began), err)
			}
		}
		st.eventually(2*serviceLimit, func(ctx context.Context) error { return st.admin.DropTable(ctx, sums) })
	})
}
