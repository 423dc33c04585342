package mqtt

// Questions about other sessions than the bridge's own. Some brokers ignore the client ID, and give each user one session.
// So a question first asks that the session be kept for ever, unless the broker has just been seen to tell client IDs apart.

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/terntables/tern/internal/gateway/bridge"
)

// markSeconds is how long a mark waits for a holder, which looks every 2 s.
const markSeconds = 60

// visit takes a session from whoever has it, and acknowledges nothing. The broker keeps it for ifPresent seconds, or for ifNew if it had none.
func (o Options) visit(ctx context.Context, name string, ifPresent, ifNew uint32) (wasPresent bool, _ error) {
	o.Session, o.Log = &bridge.Session{SessionOptions: bridge.SessionOptions{Name: name}}, slog.New(slog.DiscardHandler)
	s := &Source{Options: o}
	raw, err := s.dial(ctx)
	if err != nil {
		return false, err
	}
	defer func() { _ = raw.Close() }()
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	c := &conn{Conn: raw}
	c.in = bufio.NewReader(c)
	wasPresent, err = s.greet(c, ifPresent)
	if _, isRefused := errors.AsType[lasting](err); isRefused {
		return false, fmt.Errorf("%w: %w", bridge.ErrNoMarks, err)
	} else if err != nil {
		return false, err
	}
	if wasPresent {
		c.hangUp(ifPresent)
	} else {
		c.hangUp(ifNew)
	}
	return wasPresent, nil
}

// IsRemoved implements [bridge.SessionOptions.IsRemoved]. A session that is there keeps its messages.
func (o Options) IsRemoved(ctx context.Context, name string) bool {
	wasPresent, err := o.visit(ctx, name, forever, 0)
	return err == nil && !wasPresent
}

// checkNames asks for a session that nobody has, whose name is like a mark's.
func (o Options) checkNames(ctx context.Context, mark string) error {
	const random = 8
	wasPresent, err := o.visit(ctx, mark[:max(len(mark)-random, 0)]+strings.ToLower(rand.Text()[:random]), forever, 0)
	if wasPresent {
		return bridge.ErrOneSession
	}
	return err
}

// LeaveMark implements [bridge.Marks].
func (o Options) LeaveMark(ctx context.Context, name string) error {
	if wasPresent, err := o.visit(ctx, name, forever, markSeconds); err != nil {
		return err
	} else if wasPresent {
		return bridge.ErrOneSession
	}
	isKept, err := o.visit(ctx, name, markSeconds, 0)
	if err == nil && !isKept {
		return fmt.Errorf("%w: it forgets one that is empty", bridge.ErrNoMarks)
	}
	return err
}

// TakeMark implements [bridge.Marks]. Even if it is cut short it leaves no session, which the next search would take for the mark.
func (o Options) TakeMark(ctx context.Context, name string) (bool, error) {
	if err := o.checkNames(ctx, name); err != nil {
		return false, err
	}
	return o.visit(ctx, name, 0, 0)
}
