// Package secure carries the native protocol over TLS, and finds out who is calling.
//
// A node is known by its certificate and a client by its token, once for each
// connection. After TLS's handshake the caller greets with its token, which a node
// leaves empty, and waits for the verdict. So a stranger gets no byte as far as
// package rpc, and being turned away is always a plain refusal.
package secure

import (
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
)

// protocol names the version of the greeting, within TLS's handshake.
const protocol = "tern/1"

// Credentials are what a caller needs. The zero value is for a cluster without TLS.
type Credentials struct {
	TLS   *tls.Config // Knows the cluster's authority, and has a certificate if the caller is a node.
	Token string
}

// Over returns a network whose calls go over another with the credentials.
func (c Credentials) Over(under rpc.Network) rpc.Network {
	if c.TLS == nil {
		return under
	}
	return network{under, Credentials{tuned(c.TLS), c.Token}}
}

func tuned(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.MinVersion, config.NextProtos = tls.VersionTLS13, []string{protocol}
	config.SessionTicketsDisabled, config.DynamicRecordSizingDisabled = true, true
	return config
}

type network struct {
	rpc.Network
	Credentials
}

func (n network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if len(n.Token) > math.MaxUint8 {
		return nil, errs.New(errs.Unauthenticated, "what was given for a token has %d bytes, and cannot be one", len(n.Token))
	}
	socket, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return n.Layer(ctx, socket, addr)
}

// Under implements rpc.Layered.
func (n network) Under() rpc.Network { return n.Network }

// Layer implements rpc.Layered.
func (n network) Layer(ctx context.Context, socket net.Conn, addr string) (net.Conn, error) {
	config := n.TLS.Clone()
	if host, _, err := net.SplitHostPort(addr); err == nil && config.ServerName == "" {
		config.ServerName = host
	}
	c := newConn(socket, tls.Client, config)
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	err := c.greet(n.Token)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

// greet sends the token, and gets back nothing, or else the kind and the text of an error.
func (c *conn) greet(token string) error {
	if err := c.Handshake(); err != nil {
		return errs.New(errs.Unreachable, "%w; check that the node runs with --certs, and that both ends have the same authority", err)
	}
	if err := c.writeShort([]byte(token)); err != nil {
		return err
	}
	verdict, err := c.readShort()
	if err != nil || len(verdict) == 0 {
		return err
	}
	return errs.New(errs.Kind(verdict[0]), "%s", verdict[1:])
}

// writeShort sends a byte of length, and as much of the message as that can tell of.
func (c *conn) writeShort(message []byte) error {
	message = message[:min(len(message), math.MaxUint8)]
	_, err := c.Write(append([]byte{byte(len(message))}, message...))
	return err
}

func (c *conn) readShort() ([]byte, error) {
	var length [1]byte
	if _, err := io.ReadFull(c, length[:]); err != nil {
		return nil, err
	}
	message := make([]byte, length[0])
	_, err := io.ReadFull(c, message)
	return message, err
}
