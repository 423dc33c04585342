package replica

import (
	"context"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The source's drops go to the second site in calls of at most so many, and about so many bytes.
const (
	dropsAtOnce     = 256
	dropBytesAtOnce = 256 << 10
)

// copyDrops has the second site record the source's drops so far. The first copy only lacks their rows, and a restore
// of an earlier backup would bring those back. Later drops come with the stream.
func (t *turn) copyDrops(ctx context.Context) error {
	reply, err := t.Source.ListDrops(ctx, &wire.ListDropsRequest{Name: t.Table, Since: 1, ForSite: t.cluster})
	if errs.Is(err, errs.Denied) { // The right to follow has been shown, so the source runs 0.2.0.
		t.Log.Warn("doing without the source's record of drops, which its version shows only to admins", "table", t.Table)
		return nil
	} else if err != nil {
		return atSource(err)
	}
	for drops := reply.Drops; len(drops) > 0; {
		n := 0
		for bytes := 0; n < min(len(drops), dropsAtOnce) && bytes < dropBytesAtOnce; n++ {
			bytes += len(drops[n].Rows)
		}
		if err := t.store(ctx, t.replica, &wire.AdvanceReplicaRequest{Drops: drops[:n]}); err != nil {
			return err
		}
		drops = drops[n:]
	}
	return nil
}
