// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.27;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";

/// @notice Verifies the certificates of one bcr registry under one policy. Inherit it and call _requireClean.
/// @dev proto/bcr/v1/certificate.proto defines the fields and what is signed.
abstract contract CertificateVerifier is Ownable {
    struct SignerSet {
        uint64 sequence;
        address[] signers;
    }

    /// @dev The output of `bcr certificate requirements`.
    struct Requirements {
        bytes32 registryId;
        bytes32 policyHash;
        SignerSet signerSet;
        uint64 chainId;
        uint64 minRegistryEpoch;
        uint64 minAttestorEpoch;
        uint64 maxAgeSeconds;
    }

    struct Verdict {
        address wallet;
        uint8 kind;
        uint64 finalHeight;
        uint64 sweptHeight;
        // The time as of which the verdict holds: that of the swept block if it is CLEAN, and otherwise that of the read.
        uint64 sweptTimestamp;
    }

    /// @dev It omits the registry, chain and policy. The digest has this contract's, so any other fails as a forgery.
    struct Certificate {
        uint64 registryEpoch;
        uint64 attestorEpoch;
        SignerSet signerSet;
        Verdict verdict;
        // Zero if the verdict itself is signed.
        bytes32 bookRoot;
        bytes32[] proof;
        bytes[] signatures;
    }

    uint8 private constant CLEAN = 1;
    /// @dev How far a verdict may be dated after the current block.
    uint256 private constant MAX_CLOCK_SKEW_SECONDS = 60;
    bytes32 private constant DOMAIN_SEPARATOR =
        keccak256(abi.encode(keccak256("EIP712Domain(string name,string version)"), keccak256("bcr"), keccak256("1")));
    bytes32 private constant SIGNER_SET_TYPEHASH = keccak256("SignerSet(uint64 sequence,address[] signers)");
    bytes32 private constant SUCCESSION_TYPEHASH = keccak256("Succession(bytes32 registryId,bytes32 previousSet,bytes32 nextSet)");
    bytes32 private constant VERDICT_TYPEHASH = keccak256(
        "Verdict(bytes32 registryId,uint64 registryEpoch,uint64 attestorEpoch,uint64 chainId,bytes32 signerSet,bytes32 policyHash,"
        "address wallet,uint8 kind,uint64 finalHeight,uint64 sweptHeight,uint64 sweptTimestamp)"
    );
    bytes32 private constant BOOK_TYPEHASH = keccak256(
        "Book(bytes32 registryId,uint64 registryEpoch,uint64 attestorEpoch,uint64 chainId,bytes32 signerSet,bytes32 policyHash,"
        "bytes32 root)"
    );

    bytes32 public immutable REGISTRY_ID;
    bytes32 public immutable POLICY_HASH;
    /// @notice The chain that the verdicts are about, which need not be this contract's.
    uint64 public immutable SOURCE_CHAIN_ID;
    uint64 public immutable MAX_AGE_SECONDS;

    bytes32 public signerSetHash;
    uint64 public signerSequence;
    uint64 public minRegistryEpoch;
    uint64 public minAttestorEpoch;
    SignerSet private _signerSet;

    event SignersChanged(SignerSet signerSet);
    event MinEpochsChanged(uint64 registryEpoch, uint64 attestorEpoch);

    error OldEpoch();
    error UntrustedSignerSet();
    error InvalidSignatures();
    error WrongWallet();
    error InvalidProof();
    error NotClean();
    error Expired();
    error FromFuture();

    constructor(Requirements memory requirements) Ownable(msg.sender) {
        REGISTRY_ID = requirements.registryId;
        POLICY_HASH = requirements.policyHash;
        SOURCE_CHAIN_ID = requirements.chainId;
        MAX_AGE_SECONDS = requirements.maxAgeSeconds;
        setMinEpochs(requirements.minRegistryEpoch, requirements.minAttestorEpoch);
        _setSigners(requirements.signerSet);
    }

    /// @notice Follows a membership change. Anyone may call it. The certificates of `currentSet` stop being valid.
    function applySuccession(SignerSet calldata currentSet, SignerSet calldata nextSet, bytes[] calldata signatures) external {
        require(nextSet.sequence == signerSequence + 1, UntrustedSignerSet());
        bytes32 structHash = keccak256(abi.encode(SUCCESSION_TYPEHASH, REGISTRY_ID, signerSetHash, _hashSignerSet(nextSet)));
        _requireMajority(currentSet, structHash, signatures);
        _setSigners(nextSet);
    }

    /// @notice Trusts the signers of a new genesis file, after a restore or `bcr rotate signers`.
    function resetSigners(SignerSet calldata signerSet) external onlyOwner {
        _setSigners(signerSet);
    }

    /// @notice Refuses the certificates from before a restore or an unfreeze.
    function setMinEpochs(uint64 registryEpoch, uint64 attestorEpoch) public onlyOwner {
        minRegistryEpoch = registryEpoch;
        minAttestorEpoch = attestorEpoch;
        emit MinEpochsChanged(registryEpoch, attestorEpoch);
    }

    /// @notice Returns the `currentSet` for applySuccession, which spares callers a search of the logs.
    function getSignerSet() external view returns (SignerSet memory) {
        return _signerSet;
    }

    /// @dev Reverts unless `certificate` proves that `wallet` was CLEAN at a block at most MAX_AGE_SECONDS old.
    function _requireClean(Certificate calldata certificate, address wallet) internal view {
        Verdict calldata verdict = certificate.verdict;
        require(certificate.registryEpoch >= minRegistryEpoch && certificate.attestorEpoch >= minAttestorEpoch, OldEpoch());
        _requireMajority(certificate.signerSet, _hashStatement(certificate), certificate.signatures);
        require(verdict.wallet == wallet, WrongWallet());
        if (certificate.bookRoot == 0) {
            require(certificate.proof.length == 0, InvalidProof());
        } else {
            bytes32 leaf = keccak256(bytes.concat(keccak256(abi.encode(verdict))));
            require(MerkleProof.verifyCalldata(certificate.proof, certificate.bookRoot, leaf), InvalidProof());
        }
        require(verdict.sweptTimestamp <= block.timestamp + MAX_CLOCK_SKEW_SECONDS, FromFuture());
        require(verdict.kind == CLEAN, NotClean());
        require(block.timestamp <= uint256(verdict.sweptTimestamp) + MAX_AGE_SECONDS, Expired());
    }

    function _setSigners(SignerSet memory signerSet) private {
        require(signerSet.signers.length > 0, UntrustedSignerSet());
        address previous;
        for (uint256 i; i < signerSet.signers.length; ++i) {
            require(signerSet.signers[i] > previous, UntrustedSignerSet());
            previous = signerSet.signers[i];
        }
        signerSetHash = _hashSignerSet(signerSet);
        signerSequence = signerSet.sequence;
        _signerSet = signerSet;
        emit SignersChanged(signerSet);
    }

    /// @dev Signers and signatures both ascend by address, so one pass matches each signature to a distinct signer.
    function _requireMajority(SignerSet calldata signerSet, bytes32 structHash, bytes[] calldata signatures) private view {
        require(_hashSignerSet(signerSet) == signerSetHash, UntrustedSignerSet());
        address[] calldata signers = signerSet.signers;
        require(signatures.length > signers.length / 2, InvalidSignatures());
        bytes32 digest = MessageHashUtils.toTypedDataHash(DOMAIN_SEPARATOR, structHash);
        uint256 index;
        for (uint256 i; i < signatures.length; ++i) {
            // A malformed signature gives the zero address, which is in no set.
            (address signer,,) = ECDSA.tryRecoverCalldata(digest, signatures[i]);
            while (index < signers.length && signers[index] != signer) ++index;
            require(index < signers.length, InvalidSignatures());
            ++index;
        }
    }

    function _hashStatement(Certificate calldata certificate) private view returns (bytes32) {
        bytes memory commonFields =
            abi.encode(REGISTRY_ID, certificate.registryEpoch, certificate.attestorEpoch, SOURCE_CHAIN_ID, signerSetHash, POLICY_HASH);
        return certificate.bookRoot == 0
            ? keccak256(bytes.concat(VERDICT_TYPEHASH, commonFields, abi.encode(certificate.verdict)))
            : keccak256(bytes.concat(BOOK_TYPEHASH, commonFields, certificate.bookRoot));
    }

    function _hashSignerSet(SignerSet memory signerSet) private pure returns (bytes32) {
        return keccak256(abi.encode(SIGNER_SET_TYPEHASH, signerSet.sequence, keccak256(abi.encodePacked(signerSet.signers))));
    }
}
