package rpc

import (
	"context"
	"encoding/binary"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

// Head goes before a request, so that a server can queue or refuse the call without decoding it.
type Head struct {
	Table ids.Table
	// Ahead puts the call at the front of its own token's queue for the table, since others wait for it.
	Ahead bool
	// Background asks for no more than others leave. So does a context from admit.Background.
	Background bool
}

// Headed is a request that fills in its head. That of any other is zero.
type Headed interface{ Head() Head }

// A head is the table and a byte of flags.
const (
	HeadBytes                 = 9
	aheadFlag, backgroundFlag = 1, 2
)

func appendHead(ctx context.Context, to []byte, request any) []byte {
	var head Head
	if headed, ok := request.(Headed); ok {
		head = headed.Head()
	}
	var flags byte
	if head.Ahead {
		flags |= aheadFlag
	}
	if head.Background || admit.IsBackground(ctx) {
		flags |= backgroundFlag
	}
	return append(binary.LittleEndian.AppendUint64(to, uint64(head.Table)), flags)
}

func cutHead(payload []byte) (_ Head, request []byte, _ error) {
	if len(payload) < HeadBytes {
		return Head{}, nil, errs.New(errs.Invalid, "malformed call: it ends before its head")
	}
	flags := payload[HeadBytes-1]
	return Head{ids.Table(binary.LittleEndian.Uint64(payload)), flags&aheadFlag != 0, flags&backgroundFlag != 0}, payload[HeadBytes:], nil
}

// Admit has the calls of some registered methods, whose requests are Headed, pass a gate before they are decoded.
// Their handlers find the ticket in their contexts. It is paused while they send.
func (s *Server) Admit(gate *admit.Gate, class admit.Class, methods ...string) {
	for _, name := range methods {
		s.methods[name].gate, s.methods[name].class = gate, class
	}
}

// enter sets s.ticket.
func (s *session) enter(ctx context.Context) (err error) {
	flow := admit.Flow{Table: uint64(s.head.Table), Class: s.method.class, Background: s.head.Background}
	if guard, ok := s.Conn.(Guarded); ok {
		caller := guard.Caller()
		flow.Token, flow.Background = caller.Identity(), flow.Background || caller.Background()
	}
	if s.head.Ahead {
		s.ticket, err = s.method.gate.EnterAhead(ctx, flow)
	} else {
		s.ticket, err = s.method.gate.Enter(ctx, flow)
	}
	return err
}

// takeRoom counts a call against its method's limit. Calls that wait, for storage or for their callers, have no core but do have room.
func (s *session) takeRoom(ctx context.Context, calls *budget.Budget) error {
	if !s.ticket.InCrowd() {
		return calls.TakeSoon(ctx, &s.caller, 1)
	}
	err := calls.TakeWithin(ctx, &s.caller, 1, s.ticket.Patience())
	if err != nil && s.ticket != nil {
		return admit.Refusal(errs.OfTable, admit.Limit, err.Error())
	}
	return err
}
