package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// B1004: the masters lose etcd while the rows are being dropped, so the next term reads a record that is not complete.
func TestBugADropIsAcknowledgedOnlyOnceItsRecordIsComplete(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("a", "old")
		cut := st.before(step(nil, "control.do", st.owner.Host), func() (end func()) { return st.sever(hostsOf(st.masters...), []*world.Host{st.Etcd}) })
		acknowledged := st.admin.DropRows(st.within(longAbsence), notes, tern.Prefix([]byte("a"))) == nil
		st.await(cut)
		time.Sleep(longAbsence)
		cut.end()
		var records []tern.Drop
		st.eventually(serviceLimit, func(ctx context.Context) (err error) {
			records, err = st.admin.Drops(ctx, notes)
			return err
		})
		st.expect("a", "")
		if complete := slices.ContainsFunc(records, func(d tern.Drop) bool { return d.Complete }); len(records) == 0 || acknowledged && !complete {
			st.t.Errorf("acknowledged: %t, and the records are %+v", acknowledged, records)
		}
	})
}
