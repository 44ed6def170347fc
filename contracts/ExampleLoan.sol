// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.27;

import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {CertificateVerifier} from "./CertificateVerifier.sol";

/// @notice Lends a fixed amount to any caller with a CLEAN certificate.
/// @dev An example only: an unused address is CLEAN too, so a real loan also needs collateral or a history.
contract ExampleLoan is CertificateVerifier {
    uint256 public constant PRINCIPAL = 1 ether;

    mapping(address borrower => bool) public hasLoan;

    event Borrowed(address indexed borrower, uint64 sweptHeight);
    event Repaid(address indexed borrower);

    error LoanOutstanding();
    error WrongRepayment();

    constructor(Requirements memory requirements) payable CertificateVerifier(requirements) {}

    /// @notice A certificate is public, so only its wallet may borrow with it.
    function borrow(Certificate calldata certificate) external {
        _requireClean(certificate, msg.sender);
        require(!hasLoan[msg.sender], LoanOutstanding());
        hasLoan[msg.sender] = true;
        emit Borrowed(msg.sender, certificate.verdict.sweptHeight);
        Address.sendValue(payable(msg.sender), PRINCIPAL);
    }

    function repay() external payable {
        require(hasLoan[msg.sender] && msg.value == PRINCIPAL, WrongRepayment());
        hasLoan[msg.sender] = false;
        emit Repaid(msg.sender);
    }

    function withdrawFunds(uint256 amount) external onlyOwner {
        Address.sendValue(payable(msg.sender), amount);
    }

    /// @notice Reverts unless `certificate` qualifies `wallet` for a loan.
    function checkCertificate(Certificate calldata certificate, address wallet) external view {
        _requireClean(certificate, wallet);
    }
}
