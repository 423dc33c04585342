package sim

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
)

// fileWith returns a file on some storage node that has these bytes, or "".
func (tr *trial) fileWith(text []byte) (found string) {
	for _, n := range tr.stores {
		n.Disk().Clone().Damage(func(name string, data []byte) []byte {
			if bytes.Contains(data, text) {
				found = fmt.Sprint(name, " on ", n.Name)
			}
			return data
		})
	}
	return found
}

// requireSecretToLeave deletes a cell while another table, on every server, is written too often to be flushed for being idle.
func requireSecretToLeave(t *testing.T, age, within time.Duration, remove func(*versions, *tern.Table)) {
	onClocks(t, calm(), func(v *versions) {
		const name = "secrets"
		secret := []byte("Zq8#kP2!vX9$mW4&")
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: name, Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: age}}}}))
		table := v.admin.Table(name)
		owner := (&stage{trial: v.trial}).rows(name)[0].Owner.Name
		if v.ownerOf("a").Name != owner {
			v.must(v.admin.Move(v.within(serviceLimit), versionsTable, []byte("a"), owner))
		}
		v.must(v.write(v.within(serviceLimit), "a"))
		v.must(table.Put(v.within(serviceLimit), []byte("row"), "f", nil, secret))
		if v.fileWith(secret) == "" {
			t.Fatal("the value is not on the disks to begin with")
		}
		remove(v, table)
		for end := time.Now().Add(within); time.Now().Before(end) && v.fileWith(secret) != ""; time.Sleep(10 * time.Second) {
			v.must(v.write(v.within(serviceLimit), "a"))
		}
		if file := v.fileWith(secret); file != "" {
			t.Errorf("%v after its delete, the value is still in %s", within, file)
		}
		if within < versionsAge { // The flushes have lost nothing.
			v.requireVersions()
		}
	})
}

// B92. The log that has the cell may be that of the tablet's last server.
func TestBugDeletedRowsLeaveTheLogs(t *testing.T) {
	remove := func(v *versions, table *tern.Table) { v.must(table.Delete(v.within(serviceLimit), []byte("row"))) }
	move := func(v *versions) {
		for _, n := range v.servers {
			if n.Name != (&stage{trial: v.trial}).rows("secrets")[0].Owner.Name {
				v.must(v.admin.Move(v.within(serviceLimit), "secrets", []byte("row"), n.Name))
				return
			}
		}
	}
	t.Run("after a move and a compaction", func(t *testing.T) {
		requireSecretToLeave(t, 0, time.Minute, func(v *versions, table *tern.Table) {
			move(v)
			remove(v, table)
			v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, "secrets") })
		})
	})
	t.Run("with a short age limit", func(t *testing.T) { requireSecretToLeave(t, 2*time.Minute, 2*time.Minute, remove) })
	t.Run("with a short age limit, after a move", func(t *testing.T) {
		requireSecretToLeave(t, 2*time.Minute, 150*time.Second, func(v *versions, table *tern.Table) {
			time.Sleep(2 * time.Second)
			move(v)
			remove(v, table)
		})
	})
}

// B92.
func TestBugADroppedTableLeavesTheLogWithinAnHour(t *testing.T) {
	testkit.Slow(t)
	requireSecretToLeave(t, 0, time.Hour, func(v *versions, _ *tern.Table) {
		v.must(v.admin.DropTable(v.within(serviceLimit), "secrets"))
	})
}

// One small cell is never flushed for its size. It must not keep a log that is short only because it compresses well.
func TestBugAnIdleTabletKeepsASwollenLog(t *testing.T) {
	s := calm()
	s.rate, s.LogBytes = 1, 256<<10
	onStage(t, s, func(st *stage) {
		st.put("z", "small")
		kept := st.rows(notes)[1].Replay
		zeros := make([]byte, 1<<20)
		for range 16 {
			st.must(st.admin.Table(notes).Put(st.within(serviceLimit), []byte("a"), "f", nil, zeros))
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		segments, err := st.registry.Segments(st.ctx, ids.Log{Writer: kept.Writer, Group: ids.DataGroup})
		st.must(err)
		if segments[0].First <= kept.After+1 || st.rows(notes)[1].Replay == kept {
			st.t.Errorf("the log still begins at record %d, in %d segments, and the small cell came after %d", segments[0].First, len(segments), kept.After)
		}
	})
}
