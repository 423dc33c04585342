package maintenance

import (
	"context"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/tabletserver/pacing"
)

// Output is a file that several tablets share. It is made when the first needs it.
type Output struct {
	creator  *files.Creator
	ctx      context.Context // Its end fails the file.
	priority storerpc.Priority
	onNodes  bool // Even if the cluster has a bucket.
	file     *files.Writer
}

// NewOutput returns an output that must be released.
func (m *Manager) NewOutput(ctx context.Context, priority storerpc.Priority, onNodes bool) *Output {
	if m.cfg.System {
		priority = storerpc.SystemPriority
	}
	return &Output{creator: m.cfg.Creator, ctx: ctx, priority: priority, onNodes: onNodes}
}

// Open returns the file.
func (o *Output) Open() (_ *files.Writer, err error) {
	switch {
	case o.file != nil:
	case o.onNodes:
		o.file, err = o.creator.CreateOnNodes(o.ctx, o.priority)
	default:
		o.file, err = o.creator.Create(o.ctx, o.priority)
	}
	return o.file, err
}

// Finish makes the file durable, if anything was written to it.
func (o *Output) Finish() error {
	if o.file == nil || o.file.Size() == 0 {
		return nil
	}
	return o.file.Finish()
}

// Release tells the collector that the file is in the catalog, or never will be.
func (o *Output) Release() {
	if o.file != nil {
		o.file.Release()
	}
}

// pacedFile is written no faster than a merge may.
type pacedFile struct {
	*files.Writer
	ctx   context.Context
	merge *pacing.Merge
	paced int64 // The size that has been waited for.
}

var _ tablet.Paced = (*pacedFile)(nil)

func (f *pacedFile) Pace() error {
	written := f.Size() - f.paced
	if written == 0 {
		return nil
	}
	f.paced += written
	return f.merge.Wait(f.ctx, int(written))
}
