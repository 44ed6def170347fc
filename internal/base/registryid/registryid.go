// Package registryid lets a client name the registry from which it expects an answer.
package registryid

// Header is the optional request header with that registry's id, in hex.
const Header = "Bcr-Registry-Id"
