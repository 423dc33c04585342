package wire

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
)

// headOf lets a change that has a place in a row's queue go ahead. Those that wait for the place would otherwise wait in vain.
func headOf(table ids.Table, terms *late.Validity) rpc.Head {
	return rpc.Head{Table: table, Ahead: terms != nil && terms.Place != 0}
}

// Head implements rpc.Headed.
func (r *WriteRequest) Head() rpc.Head { return headOf(r.Table, r.Validity) }

// Head implements rpc.Headed.
func (r *CheckAndMutateRequest) Head() rpc.Head { return headOf(r.Table, r.Validity) }

// Head implements rpc.Headed.
func (r *ModifyRequest) Head() rpc.Head { return headOf(r.Table, r.Validity) }

// Head implements rpc.Headed.
func (r *PutIfAbsentRequest) Head() rpc.Head { return headOf(r.Table, r.Validity) }

// Head implements rpc.Headed.
func (r *ReadRequest) Head() rpc.Head { return rpc.Head{Table: r.Table} }

// Head implements rpc.Headed.
func (r *ReduceRequest) Head() rpc.Head { return rpc.Head{Table: r.Table} }
