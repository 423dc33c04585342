package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
)

// withManyServers runs a scenario in which use reads and writes a row on each of 12 servers other than the owner of the notes.
func withManyServers(t *testing.T, scenario func(st *stage, client *tern.Client, use func(write bool))) {
	s := calm()
	s.Servers = 13
	onStage(t, s, func(st *stage) {
		ctx := st.within(serviceLimit)
		st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "idle", Families: []tern.Family{{Name: "f"}}}))
		var rows [][]byte
		for _, n := range st.servers {
			if n != st.owner {
				rows = append(rows, []byte(n.Name))
				st.must(st.admin.Split(ctx, "idle", []byte(n.Name)))
			}
		}
		for _, row := range rows {
			st.must(st.admin.Move(ctx, "idle", row, string(row)))
		}
		client := st.warmClient()
		defer client.Close()
		use := func(write bool) {
			ctx, table := st.within(serviceLimit), client.Table("idle")
			for _, row := range rows {
				_, err := table.Get(ctx, row) // First, since a write down a dead connection has an unknown outcome.
				st.must(err)
				if write {
					st.must(table.Apply(ctx, row, note("idle")))
				}
			}
		}
		use(true)
		owners := map[ids.Incarnation]bool{}
		for _, row := range st.rows("idle") {
			owners[row.Owner.Incarnation] = true
		}
		if len(owners) < len(rows) {
			st.must(fmt.Errorf("the rows are on %d servers", len(owners)))
		}
		scenario(st, client, use)
	})
}

// B33: the copy has all that the client went on to read from the other servers.
func TestAClientThatUsesManyServersRefusesACopy(t *testing.T) {
	withManyServers(t, func(st *stage, client *tern.Client, use func(write bool)) {
		folder, swaps := st.CopyEtcd(), []func(){}
		for _, n := range st.nodes() {
			copied := n.Disk().Clone()
			swaps = append(swaps, func() { n.SwapDisk(copied) })
		}
		st.must(sightings["a read"](st.within(serviceLimit), st, client.Table(notes)))
		use(false)
		var boot []func()
		for _, n := range st.nodes() {
			boot = append(boot, n.powerOff(nil))
		}
		all(swaps...)()
		st.restartEtcd(folder)
		all(boot...)()
		if value, err := get(st.within(serviceLimit), client, "a"); !errors.Is(err, tern.ErrRefused) {
			st.must(fmt.Errorf("the copy has answered %q, %w", value, err))
		}
	})
}

func TestAClientThatUsesManyServersFollowsItsOwnCluster(t *testing.T) {
	withManyServers(t, func(st *stage, _ *tern.Client, use func(write bool)) {
		for _, n := range st.servers[:3] { // So that it also has marks in logs that are long gone.
			n.kill()()
			use(true)
		}
		for range 2 {
			st.blackout(nil)()
			use(true)
		}
	})
}
