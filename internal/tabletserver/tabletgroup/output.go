package tabletgroup

import (
	"context"

	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/tabletserver/pacing"
)

// output is a file that several tablets share. It is made when the first needs it.
type output struct {
	lane     *Lane
	ctx      context.Context // Its end fails the file. It is the lane's, unless the caller sets another before open.
	priority storerpc.Priority
	onNodes  bool // Even if the cluster has a bucket.
	file     *files.Writer
}

// newOutput returns an output that must be released.
func (l *Lane) newOutput(priority storerpc.Priority, onNodes bool) *output {
	if l.Vital {
		priority = storerpc.Vital
	}
	return &output{lane: l, ctx: l.ctx, priority: priority, onNodes: onNodes}
}

// open returns the file.
func (o *output) open() (_ *files.Writer, err error) {
	switch l := o.lane; {
	case o.file != nil:
	case o.onNodes:
		o.file, err = l.Creator.CreateOnNodes(o.ctx, o.priority)
	default:
		o.file, err = l.Creator.Create(o.ctx, o.priority)
	}
	return o.file, err
}

func (o *output) finish() error {
	if o.file == nil || o.file.Size() == 0 {
		return nil
	}
	return o.file.Finish()
}

// release tells the collector that the file is in the catalog, or never will be.
func (o *output) release() {
	if o.file != nil {
		o.file.Release()
	}
}

// pacedFile is written no faster than a merge may.
type pacedFile struct {
	*files.Writer
	ctx   context.Context
	merge *pacing.Merge
}

func (f pacedFile) Write(data []byte) (int, error) {
	if err := f.merge.Wait(f.ctx, len(data)); err != nil {
		return 0, err
	}
	return f.Writer.Write(data)
}
