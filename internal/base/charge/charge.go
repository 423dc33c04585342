// Package charge counts the memory that one client's call makes the node hold, beyond its request.
//
// Code that is about to allocate in proportion to something stored, or to what a filter makes of it, first
// adds the bytes to the call's account. That may wait for room, and may fail. Background work has no account.
package charge

import (
	"context"
	"sync"
)

const (
	// FreeBytes is what a call may hold without asking for room. The limit on calls bounds the sum of that.
	FreeBytes = 512 << 10
	// stepBytes is the least room that is asked for at once.
	stepBytes = 256 << 10
)

// Account is safe for concurrent use. The nil Account allows everything.
type Account struct {
	// Reserve gets more room. It is called by one goroutine at a time.
	Reserve func(bytes int64) error
	// Release, if not nil, gives back all the room whenever nothing is held. It must not wait.
	// Otherwise the call keeps its room until it ends.
	Release func()

	mu             sync.Mutex // Guards the fields below.
	held, reserved int64
	reserving      chan struct{} // Closed when Reserve has returned. Usually nil.
}

type key struct{}

// To returns the context of a call that has an account.
func To(ctx context.Context, a *Account) context.Context { return context.WithValue(ctx, key{}, a) }

// Of returns the account of a call, or nil.
func Of(ctx context.Context) *Account {
	a, _ := ctx.Value(key{}).(*Account)
	return a
}

// Add counts bytes that are about to be allocated. If it fails, they are not counted, and must not be allocated.
func (a *Account) Add(bytes int64) error {
	if a == nil {
		return nil
	}
	for {
		a.mu.Lock()
		lacking, other := a.held+bytes-FreeBytes-a.reserved, a.reserving
		if lacking <= 0 {
			a.held += bytes
			a.mu.Unlock()
			return nil
		}
		if other != nil {
			a.mu.Unlock()
			<-other
			continue
		}
		a.reserving = make(chan struct{})
		a.mu.Unlock()
		if err := a.reserve(max(lacking, stepBytes)); err != nil {
			return err
		}
	}
}

func (a *Account) reserve(bytes int64) error {
	err := a.Reserve(bytes)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		a.reserved += bytes
	}
	close(a.reserving)
	a.reserving = nil
	return err
}

// Drop takes back bytes that were added, and have become garbage. Their room serves the call's next Add.
func (a *Account) Drop(bytes int64) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held -= bytes
	if a.held == 0 && a.reserved > 0 && a.reserving == nil && a.Release != nil {
		a.reserved = 0
		a.Release()
	}
}

// smallBytes covers the ordinary blocks of files, memtables and merges, with their copies. They are too many to count.
const smallBytes = 256 << 10

// Buffer is the charge for memory that is used again and again, and so stays at its largest size.
type Buffer struct {
	Account *Account
	bytes   int64
}

// Fit is called before some copies are made of something of a size.
func (b *Buffer) Fit(size, copies int) error {
	if size <= smallBytes {
		return nil
	}
	return b.grow(int64(size) * int64(copies))
}

func (b *Buffer) grow(bytes int64) error {
	if bytes <= b.bytes {
		return nil
	}
	err := b.Account.Add(bytes - b.bytes)
	if err == nil {
		b.bytes = bytes
	}
	return err
}

// Large reports whether the memory has grown too large to be left to a later call, which would not be charged for it.
func (b *Buffer) Large() bool { return b.bytes > 0 }

// Shed is for memory that has been let go, and may be made again.
func (b *Buffer) Shed() {
	if b.bytes > 0 {
		b.Account.Drop(b.bytes)
		b.bytes = 0
	}
}

// Drop is Shed for the last time. It also forgets the account.
func (b *Buffer) Drop() {
	b.Shed()
	b.Account = nil
}
